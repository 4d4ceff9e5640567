# Older terms

| In older pages | In the code and [the glossary](../docs/glossary.md) |
|---|---|
| beacon, sighting | Wait state, wait sample |
| bet, nursery | Huge-page speculation |
| blank | Unpopulated |
| canvass | Query |
| custody, seat, ledger | Directory migration |
| embargo | Exclusion |
| heir, bequest | Successor, forwarded recall |
| landmark, for the extended attribute | Witness |
| line | Extent state |
| part | Response |
| piece | Cut |
| post office, letters | Mailbox, ticket |
| precious | Clean, dirty |
| roster | Thread table |
| Runahead execution | Scout (of a thread) |
| scribe | Coordinator |
| sealed | Write-tracked |
| traveller | Thread image |
| turn | Transaction |
| view | Cached mappings |
| vigil | Backoff |
| visit | Futex request |
