# No replica resumes without evidence

## Problem

[Watermarks](watermarks.md) are on the machine that they judge, so an image of the whole machine rolls them back. Model-run tests showed such an image
resuming without an error [after an override](../bugs/fixed/machine-image-passes-override.md), [beside a new machine](../bugs/fixed/new-machine-beside-machine-image.md)
and [as the catalog's former sole voter](../bugs/fixed/catalog-resumes-from-sole-voter-image.md). An added region, and the survivor of an override, also acknowledged commits on one disk.

## Where the evidence is

Only the chosen options were built.

| Option | Result |
|---|---|
| A field in each node's report | A node on an image overwrites its own report. A report also reaches only the home region |
| A maximum in the home region's control shard | That shard has no evidence for itself, and in a region of three nodes it is on the same image |
| The catalog | Every node would receive each update: 500 per second with 1,000 busy shards |
| A maximum in the control shards of the home region and one other | Chosen. A busy node makes two more commits per 2 s, and an idle region one |

A position is a term and an index, and the index falls after an accepted loss. So two counters would combine to a position that never existed; the term is in the key instead.
A new term is written at once. An image of a stopped machine is always followed by one, so the lag of 2 s matters only for images of running machines.

## Who waits

| Option | Result |
|---|---|
| Every restart waits for the remote watermark | It would detect images on all voters. But control shards wait for each other, and one stopped control shard would stop its region after a power loss |
| Every recovery that lacks a voter or its local watermark waits for an answer | A deadlock between control shards at the first start after `46e4bfa`, which wrote no watermarks |
| The same, but control shards, shards that span regions and overrides wait for one attempt of 3 s | Chosen. Four processes in two regions were healthy 5 to 6 s after that upgrade, and 1 s after a start with watermarks (one model-run each) |

The remote watermark can refuse a disk, but cannot prove it current. So a restarted survivor of two voters waits for the operator, which the first design had
rejected. A survivor that kept running still replaces the other voter unaided, and that is the common case.

## One disk

| Option | Result |
|---|---|
| A sole voter proposes nothing | With both other machines gone, adding a node needs the catalog and the reports, so nothing could recover |
| It refuses tenants' commits | Chosen. Changes of the catalog remain on one disk meanwhile |
| Found an added region's control shard on three nodes | A founder that dies would need a second founding beside two replicas of the first |
| That shard stays `Founding`, and so gets no database, until it has a second member | Chosen |
| Refuse regions of one node | They are the cheapest development clusters. They keep their notice, and their wait for the catalog |

## What has no fix

Take an image while all voters are stopped. In one run they stay stopped. In another they commit, and then every node that learned of it is stopped, erased or restored.
All reachable disks, packets and clocks are equal, and the first run must resume. A cluster of three nodes has no other node, so there the override can only print the risk.
Random epoch ids make the lost versionstamps and feed positions fail afterwards.

## The simulator

Runs with controllers and several regions restore an image, stop the rest of its region and override. That found two mistakes:

- The step first ended after 2 s, before the read from the stopped region had timed out. Only 3 of 17 runs reached the refusal, which its coverage counter showed.
- Seed 4415, 1 of 500 runs with controllers, lost commits. The other region's clocks were an hour ahead, so it refused the writes' request ids as expired.
  The write is idempotent, so it is now repeated under an id from that region's time.

## Images that predate the topology

The topology on an image names the keepers of that time. [An added region](../bugs/fixed/image-before-added-region.md) and [added nodes](../bugs/fixed/images-of-drained-nodes-commit.md) showed that.

| Option | Result |
|---|---|
| Only report the loss afterwards | It remains for later nodes that are unreachable. Alone, it would serve old data beside nodes that know better |
| Wait until every connected peer is known | A new node has no copy of the catalog, and cannot get one while the catalog's voters wait for it |
| Wait 2 s for connections, and at most 15 s for the topology of an unknown peer | Chosen. A root asks its contacts only after the catalog has been silent for 5 s |
