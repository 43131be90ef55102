# A base image kept a zeroed page

An independent tester (a model) zeroed a page of a store in memory and caused an image before the scrub reached it. The scrub then restored
that image, and the replica served 299,968 of 300,000 rows for good.

**Cause.** Nothing checked an image, and a restore deletes `sizes.json`, the only evidence of the loss.

**Fix.** Before an image replaces the previous one, the file guard checks all sizes and used pages. On a loss the previous image is restored.
The alternative, to save `sizes.json` in the image, would have detected the loss again only after wrong answers, and needed a seed.

**Test.** `TestImageOmitsUndetectedDamage`.

**Cost.** One read of each page's header for each image; its time was not measured. An image of an earlier release can have such a page, which only `verify` finds.
