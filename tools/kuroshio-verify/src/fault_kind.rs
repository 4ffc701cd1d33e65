//! The kinds of fault, and the clusters and combinations in which they stay inside the fault model.

const REPLICA_COUNT: usize = 3;

/// A kind of fault.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub(crate) enum FaultKind {
    /// SIGKILL of one node, and a restart.
    Kill,
    /// SIGTERM of one node, and a restart.
    Terminate,
    /// SIGKILL of every node, and a restart.
    KillAll,
    /// SIGKILL of one node or of a whole region, for long enough that the controllers replace its replicas.
    Outage,
    /// SIGKILL of one node, and a restart of a second in its region. Every region must commit before the first returns.
    SecondFailure,
    /// SIGSTOP of one node.
    Pause,
    /// A node, a pair of nodes or a region is cut off, in both directions.
    Partition,
    /// The same, in one direction.
    OneWayPartition,
    /// Two of at least three regions, or else two nodes, are cut from each other. Every region must commit meanwhile.
    PartialCut,
    /// One node runs only in alternate 100 ms, or its messages or fsyncs are up to 200 ms late.
    SlowNode,
    /// The fsyncs of one node take up to 3 s.
    DiskStall,
    /// The sequencers or writers of one node fail.
    StageFailure,
    /// The wall clock of one node jumps by an hour or a few seconds, in either direction.
    ClockJump,
    /// One node restarts with an empty data directory.
    EmptyDisk,
    /// One node restarts with an older copy of its data directory.
    OldDisk,
    /// One node restarts with flipped bits in its files.
    BitFlip,
    /// Databases under load move to other regions.
    Move,
    /// A node joins while another drains; the next time they swap roles, and then the new node is removed.
    ReplaceNode,
    /// The fsyncs of one node hang until the others have truncated their logs, and one of those restarts.
    HungDisk,
    /// A region or a node is cut off until the logs have been truncated.
    LastingPartition,
}

impl FaultKind {
    /// Returns the number of regions, and of nodes in each, that the fault needs.
    pub(crate) fn get_min_cluster_size(self) -> (usize, usize) {
        match self {
            Self::EmptyDisk
            | Self::OldDisk
            | Self::BitFlip
            | Self::ClockJump
            | Self::ReplaceNode
            | Self::HungDisk
            | Self::LastingPartition
            | Self::PartialCut
            | Self::SecondFailure => (1, REPLICA_COUNT),
            Self::Move => (2, 1),
            _ => (1, 1),
        }
    }

    /// Returns whether the fault may be the second of an episode.
    pub(crate) fn can_overlap(self) -> bool {
        !self.is_destructive()
            && !self.is_lasting()
            && !matches!(
                self,
                Self::ClockJump
                    | Self::KillAll
                    | Self::PartialCut
                    | Self::Outage
                    | Self::ReplaceNode
                    | Self::SecondFailure
            )
    }

    /// Returns whether the fault outlasts a truncation of the log.
    pub(crate) fn is_lasting(self) -> bool {
        matches!(self, Self::HungDisk | Self::LastingPartition)
    }

    pub(crate) fn is_destructive(self) -> bool {
        matches!(self, Self::EmptyDisk | Self::OldDisk | Self::BitFlip)
    }

    /// Faults that need running nodes come first, and a pause last, because stopping a node resumes it.
    pub(crate) fn get_injection_order(self) -> u8 {
        match self {
            Self::Move
            | Self::ReplaceNode
            | Self::SecondFailure
            | Self::HungDisk
            | Self::PartialCut
            | Self::LastingPartition => 0,
            Self::Partition
            | Self::OneWayPartition
            | Self::SlowNode
            | Self::DiskStall
            | Self::StageFailure
            | Self::ClockJump => 1,
            Self::EmptyDisk | Self::OldDisk | Self::BitFlip => 2,
            Self::Kill | Self::Terminate | Self::KillAll => 3,
            Self::Outage => 4,
            Self::Pause => 5,
        }
    }
}
