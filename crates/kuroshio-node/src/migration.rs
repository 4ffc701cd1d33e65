//! The offline step of the migration of a stopped cluster. The catalog's module `migration` describes all steps.

use anyhow::Result;
use kuroshio_catalog::{Topology, VersionRecord};
use kuroshio_proto::ProtocolVersion;

use crate::cluster_version::find_version_record;
use crate::{DataDirectory, NodeConfig};

/// Lets the nodes of `configs`, which belong to one stopped cluster, start although this program does not support their
/// cluster version. Returns that version, or `None` if they need no migration. It changes nothing while one of them runs.
pub fn migrate_directories(configs: &[NodeConfig]) -> Result<Option<ProtocolVersion>> {
    let (mut directories, mut stored_versions, mut spec_versions) = (Vec::new(), Vec::new(), Vec::new());
    for config in configs {
        let spec = config.load_spec()?;
        let (directory, _) = DataDirectory::open_own_directory(config, &spec)?;
        let stored_version = find_version_record(&directory, &spec).map(|record| record.active);
        stored_versions.extend(stored_version);
        spec_versions.push(Topology::from_spec(&spec).cluster_version.active);
        directories.push((stored_version, directory));
    }
    let Some(program) = configs.first().map(NodeConfig::get_protocol_version) else { return Ok(None) };
    let oldest_supported = program.get_oldest_supported();
    // A specification is not updated, so it counts only if every directory is empty.
    let version = stored_versions.into_iter().min().or(spec_versions.into_iter().max());
    let Some(version) = version.filter(|&version| version < oldest_supported) else { return Ok(None) };
    // The empty directories come first, because only the others show the version to a repeated call.
    directories.sort_by_key(|&(stored_version, _)| stored_version);
    for (_, directory) in directories.iter().filter(|(version, _)| *version < Some(oldest_supported)) {
        directory.write_version_record(VersionRecord::from_founding_version(program))?;
    }
    Ok(Some(version))
}
