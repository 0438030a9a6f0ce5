# Asking for progress began the further lotteries again

A question raises a run's priority for two seconds, and each change displaces its rounds. A play survives that, and the records' shares are in a checkpoint. The further lotteries were in neither. So two runs that were asked about in turn never ended, once those took longer than the pause between two questions.

**Mended:** the checkpoint now holds what the further lotteries have found, and how far the one in hand has come. So a lost leader costs none of them either. The first mend only exempted their rounds from being displaced.

**Test.** `TestAskingForProgressCostsNoFurtherLottery` and `TestFurtherLotteriesAreTakenOverWhereTheyStood`.
