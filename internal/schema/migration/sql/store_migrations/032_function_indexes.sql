-- Release d656498 left out every index on a user-defined function. Without its error, maintenance builds one whose functions are pure.
UPDATE slipstream.object SET error = '' WHERE class = 'index' AND error LIKE '%apply runs no user-defined code';
