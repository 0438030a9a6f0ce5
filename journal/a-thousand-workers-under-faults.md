# A thousand workers under faults

**The question.** Do 1,000 worker processes finish with the calm digests while coordinators, replicas and machines are killed, frozen and cut off? On one crowded machine of 32 cores the load reached 420, the journal kept changing its leader, and no run finished. Only more machines can tell that from a fault of the product.
