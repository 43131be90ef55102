package wal

// xidsPerGroup is the number of consecutive transaction ids that one bit mask covers.
const xidsPerGroup = 64

// xidGroup is the set of ids Number*xidsPerGroup + i for each bit i of Mask.
type xidGroup struct {
	Number uint32
	Mask   uint64
}

// member holds the subtransactions of top in one group.
type member struct {
	xidGroup
	top *transaction
	// nextInGroup links the members with one Number, and nextInTop those with one top.
	nextInGroup, nextInTop *member
}

// subtransactionIndex maps subtransactions to their top level, which only their first record
// names. The WAL does not say when one is released, so each stays until its top level ends. Bit
// masks keep that to about one byte each in a transaction with a subtransaction per row.
type subtransactionIndex struct {
	groups map[uint32]*member
	// free holds members for reuse, at most maxPooledTransactions.
	free []*member
}

func getGroup(xid uint32) xidGroup { return xidGroup{xid / xidsPerGroup, 1 << (xid % xidsPerGroup)} }

func (x *subtransactionIndex) add(top *transaction, group xidGroup) {
	for m := x.groups[group.Number]; m != nil; m = m.nextInGroup {
		if m.top == top {
			m.Mask |= group.Mask
			return
		}
	}
	var added *member
	if last := len(x.free) - 1; last >= 0 {
		added, x.free = x.free[last], x.free[:last]
	} else {
		added = &member{}
	}
	*added = member{group, top, x.groups[group.Number], top.subtransactions}
	x.groups[group.Number], top.subtransactions = added, added
}

// findTop returns nil unless xid is a known subtransaction.
func (x *subtransactionIndex) findTop(xid uint32) *transaction {
	group := getGroup(xid)
	for m := x.groups[group.Number]; m != nil; m = m.nextInGroup {
		if m.Mask&group.Mask != 0 {
			return m.top
		}
	}
	return nil
}

func (x *subtransactionIndex) removeAll(top *transaction) {
	for top.subtransactions != nil {
		removed := top.subtransactions
		top.subtransactions = removed.nextInTop
		switch previous := x.groups[removed.Number]; {
		case previous != removed:
			for previous.nextInGroup != removed {
				previous = previous.nextInGroup
			}
			previous.nextInGroup = removed.nextInGroup
		case removed.nextInGroup != nil:
			x.groups[removed.Number] = removed.nextInGroup
		default:
			delete(x.groups, removed.Number)
		}
		if *removed = (member{}); len(x.free) < maxPooledTransactions {
			x.free = append(x.free, removed)
		}
	}
}

func (t *transaction) listSubtransactions() []xidGroup {
	var groups []xidGroup
	for m := t.subtransactions; m != nil; m = m.nextInTop {
		groups = append(groups, m.xidGroup)
	}
	return groups
}
