package workload

import (
	"math"
	"math/rand/v2"
	"slices"
)

const (
	// hotCustomerCount customers, the most popular ones, are updated by a rebill just before its commit.
	hotCustomerCount = 20
	// contendedCustomerCount customers of middling popularity are locked by a rebill for half of its duration.
	contendedCustomerCount = 20
)

// Workload is a dataset together with the key distribution of one run.
type Workload struct {
	Dataset
	seed uint64
	// customerIDs is ordered by descending popularity. The popularity of rank r is (r+1)^-zipfExponent.
	customerIDs []int32
	// cumulativeWeights is indexed by rank, and gives the contended customers no weight.
	cumulativeWeights  []float64
	contendedCustomers []int32
	contendedShare     float64
}

// New derives the key distribution from seed. The dataset must be valid.
func New(dataset Dataset, zipfExponent float64, seed uint64) *Workload {
	w := &Workload{Dataset: dataset, seed: seed}
	firstContendedRank := dataset.CustomerCount / 40
	var weight, contendedWeight float64
	for rank, id := range w.NewRandom(0).Perm(dataset.CustomerCount) {
		popularity := math.Pow(float64(rank+1), -zipfExponent)
		if rank >= firstContendedRank && rank < firstContendedRank+contendedCustomerCount {
			contendedWeight += popularity
			w.contendedCustomers = append(w.contendedCustomers, int32(id))
		} else {
			weight += popularity
		}
		w.customerIDs = append(w.customerIDs, int32(id))
		w.cumulativeWeights = append(w.cumulativeWeights, weight)
	}
	w.contendedShare = contendedWeight / (weight + contendedWeight)
	return w
}

// NewRandom returns the run's random generator with the given index.
func (w *Workload) NewRandom(index uint64) *rand.Rand { return rand.New(rand.NewPCG(w.seed, index)) }

// ContendedShare returns the fraction of bookings that are for the customers whose rows a rebill keeps locked.
func (w *Workload) ContendedShare() float64 { return w.contendedShare }

// drawCustomer returns a customer that is not contended.
func (w *Workload) drawCustomer(random *rand.Rand) int32 {
	rank, _ := slices.BinarySearch(w.cumulativeWeights, random.Float64()*w.cumulativeWeights[len(w.cumulativeWeights)-1])
	return w.customerIDs[rank]
}

func (w *Workload) drawContendedCustomer(random *rand.Rand) int32 {
	return w.contendedCustomers[random.IntN(len(w.contendedCustomers))]
}
