// Package routing makes a router's decisions: which replica a transaction goes to, and what follows a fault. It does no I/O and
// reads no clock, so the model test can run it through any order of events.
//
// A request is a client's messages up to the point at which it expects an answer. A span is the requests from one idle state
// of the session to the next: one request outside an explicit transaction, or all of such a transaction. The router keeps a span's
// requests and a hash of the responses that it has delivered. To replay a span is to send all its requests on another connection,
// and to deliver only what follows an identical prefix. So the client sees exactly one execution, on one snapshot.
//
// Invariants:
//
//  1. Seen never decreases, and covers every result that has been delivered. Each connection gets it before the session's first
//     request there, and answers only from snapshots that contain it.
//  2. A span that may have had an effect outside its replica is never sent again, in whole or in part.
//  3. A session whose state exists only in its connection never gets another one. It ends with that connection.
//  4. A transaction continues after a fault only by a replay. If that is impossible, the client gets an error in that transaction.
//  5. A canceled request is never sent again, nor is the span that contains it.
//  6. Apart from one repetition at the start of an outage, a request goes to a replica that has refused it at most once more.
//     It is repeated at most maxSlowRefusals times after a slow refusal other than for a missing table, and maxLossWeight times
//     after a lost connection. It reaches at most two stores that it may have crashed.
//  7. Each repetition takes a token from the Budget of its cause, so faults of one kind cannot exhaust the retries of another.
//  8. A span that may have reached the primary is never sent again. If its connection ends, so does the session.
//  9. A span moves to the primary only before the client has received a BEGIN's completion, an error, or a part of its latest request's response.
//  10. A span starts on a replica only if the session's state on the primary has been exported and pins nothing, and Seen follows
//     its spans there. One starts on the primary only if that is known to have kept Seen.
//  11. At most FallbackLimit spans are on the primary for staleness alone.
package routing
