-- Each role change writes this value. As a part of state, that compressed the list of recent drops again.
ALTER TABLE slipstream.audit_state ADD uncaptured_xids jsonb NOT NULL DEFAULT '{}';
UPDATE slipstream.audit_state SET uncaptured_xids = coalesce(state -> 'UncapturedXIDs', '{}'), state = state - 'UncapturedXIDs';
