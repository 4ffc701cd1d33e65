//! An override on an image of a whole machine, which only the remote watermark can refuse.

use std::time::Duration;

use kuroshio_proto::{NodeId, RegionId, ShardId};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::random::{Draw, Random};
use crate::{DiskImage, RarePath, RollbackScope, Simulation};

/// It covers a write of the remote watermark that times out, and its repetition.
const WRITE_DELAY: Duration = Duration::from_secs(5);
/// It covers the timeout of the read from the home region's control shard.
const READ_DELAY: Duration = Duration::from_secs(4);

/// Stops the voters of a shard of `home`, and restores an image on one. The operator confirms its disk, and names the others as
/// absent. The auditor reports the loss of commits if the shard resumes.
pub(crate) fn simulate_machine_image(simulation: &mut Simulation, home: RegionId, random: &mut Random) {
    let topology = simulation.wait_until_placed();
    let records =
        topology.iter_region_shards(home).filter(|shard| shard.is_founded() && !shard.spans_regions());
    let record = random.choose_value(&Vec::from_iter(records));
    let (shard, mut members) = (record.id, record.members.clone());
    members.shuffle(random);
    let restored = members[0];
    // The image then has two voters, unless the controller has already replaced the third.
    simulation.kill_node(members[1]);
    simulation.run_for(Duration::from_millis(random.random_range(1_200..2_500)));
    let image = simulation.take_disk_image(restored);
    // The first entry of the next term is a commit that the image lacks.
    simulation.kill_node(restored);
    simulation.start_node(restored);
    simulation.run_for(WRITE_DELAY);
    if simulation.permits_damage(restored) {
        override_on_image(simulation, shard, restored, image, random);
    }
    simulation.end_faults();
}

fn override_on_image(
    simulation: &mut Simulation,
    shard: ShardId,
    restored: NodeId,
    image: DiskImage,
    random: &mut Random,
) {
    let mut absent = simulation.list_other_nodes(&[restored]);
    absent.retain(|node| node.get_region() == shard.get_region());
    absent.iter().for_each(|&node| simulation.cut_power(node));
    simulation.roll_back_disk(restored, image, RollbackScope::Directory);
    simulation.start_node(restored);
    simulation.run_for(Duration::from_millis(random.random_range(1..300)));
    simulation.force_recovery(shard, restored, absent);
    simulation.run_for(READ_DELAY);
    if simulation.get_status(shard, restored).is_some_and(|status| status.lacks_commits) {
        simulation.environment.coverage.record_path(RarePath::MachineImageRefused);
    }
}
