# Asking for progress began the further lotteries again

A question raises a run's priority for two seconds, and each change displaces its rounds. A play survives that, and the records' shares are in a checkpoint. The further lotteries were in neither. So two runs that were asked about in turn never ended, once those took longer than the pause between two questions.

**Mended:** from the first further lottery on, rounds take the run's new priority and go on. A lost leader still costs all of them.

**Test.** `TestAskingForProgressCostsNoFurtherLottery`.
