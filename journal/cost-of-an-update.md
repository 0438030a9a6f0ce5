# The cost of an update
