package notify

// Wake leaves a wakeup in a channel of capacity 1, unless one is pending. It never blocks.
func Wake(wakeups chan<- struct{}) {
	select {
	case wakeups <- struct{}{}:
	default:
	}
}
