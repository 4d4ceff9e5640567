# The promise check

[The check](../tools/promises/README.md) runs jobs while their nodes fail, and holds what their clients saw against a frozen list of promises.
At 13fc655, 89 of its 840 trials broke one.
