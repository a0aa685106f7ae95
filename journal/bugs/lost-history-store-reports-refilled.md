# An archive that had lost its history store looked complete

- **Found by:** an independent model tester.
- **Symptom:** An archive with an empty store and its old catalog counted all blocks as retained, and no object as damaged. An operator who
  replaced three archives' stores in turn, and waited for both signals, lost the chain's first blocks.
- **Cause:** A listing added objects to the catalog, but ignored those that it lacked. Only the scrub found them, one at a time.
- **Fix:** A complete listing marks each absent object as damaged, and new damage starts a listing.
- **A regression:** With that fix, the objects of a store that was mounted late returned at one a second, as a second model tester showed
  (remounted-history-store-returns-slowly). The first object that returns now starts a listing, which restores the rest.
  A third tester showed that this hid truncated objects (restored-store-hides-damaged-objects), so each is then read in turn.
- **Cost:** An archive that starts before its store is mounted fetches blocks again until the objects return.
- **Test:** `finds_every_object_of_a_lost_store_without_a_scrub`, `one_listing_restores_the_objects_of_a_remounted_store`,
  `reads_each_object_that_a_listing_restores`.
