package up

// DieWithParent keeps the commands of a test from outliving it.
var DieWithParent = dieWithParent
