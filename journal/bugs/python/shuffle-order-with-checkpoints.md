# The order of a gang's shuffle output depends on its checkpoints

The clients tester found that a shuffle partition of a C++ gang is ordered by checkpoint first and by rank second, while the format page
said "in the order of the tasks or ranks". Each checkpoint stores the records so far, and later blocks are appended to the manifest.

The page was wrong, and is corrected; the code is unchanged. No record is lost or repeated, each rank's records keep their order, and
the order is a function of the program's calls: the tester's faults never changed it, and `test_shuffled_pairs_keep_their_order` asserts it
with and without a crash. The guarantees, the guides and the API headers promise no order between the writers of a shuffle.

Ordering by rank would not make the result independent of the checkpoint interval either, because a `PairWriter` flushes its partial
aggregates at each checkpoint. It would need a writer's rank for each section of the manifest, since a block merges a node's ranks.
