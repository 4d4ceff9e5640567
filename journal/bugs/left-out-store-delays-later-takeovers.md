# A store that was once left out delayed every takeover

Such a store cannot say that its worker has ended, so the record told a successor to wait as for a living launcher. Only a clean stop took that back.

The record now has `may_lack_store`, which costs only the workers' lease, and a commit with every member's store clears it.
