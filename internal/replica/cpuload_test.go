package replica

import (
	"math"
	"testing"
)

func TestCPUPressure(t *testing.T) {
	earlier := readCPUTimes()
	if earlier.total <= 0 || earlier.idle > earlier.total {
		t.Fatalf("CPU times = %+v", earlier)
	}
	for idleSeconds, expected := range map[float64]float64{100: 0, 35: 0, 25: 0.5, 15: 1, 0: 1} {
		if actual := computeCPUPressure(earlier, cpuTimes{earlier.idle + idleSeconds, earlier.total + 100}); math.Abs(actual-expected) > 0.001 {
			t.Errorf("pressure with %v%% idle = %v; expected %v", idleSeconds, actual, expected)
		}
	}
	if actual := computeCPUPressure(earlier, cpuTimes{}); actual != 0 {
		t.Errorf("pressure without a measurement = %v; expected 0", actual)
	}
}
