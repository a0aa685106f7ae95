# Where the time goes, with 1,000 validators in five regions

**Question for the cluster.** One machine holds 100 validators, with a third of a core each and no network between neighbors. Which phase of a block takes
the time with 1,000 validators on 132 machines, are those machines computing or waiting, and who is last? The smallest cluster that answers it is the target's own.
