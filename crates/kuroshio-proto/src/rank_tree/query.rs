//! Answers the queries of a ranked set. A rank is the sum of the counts that precede the path to the member.

use std::ops::Range;

use bytes::Bytes;

use super::node::{Branch, find_count, find_member, get_height, iter_counts, iter_entries, require_height};
use super::{DamagedSet, Position, ROOT_ROW, RankTree};
use crate::{Key, Member, RankResult, RankSelector, Standing, Value};

/// An entry of a leaf, with its rank.
type ListedMember = (Member, Position, u64);

impl<E: From<DamagedSet>, F: FnMut(&[u8]) -> Result<Option<Value>, E>> RankTree<'_, F> {
    /// Returns the part of the set that `selector` names.
    pub fn read_selection(&mut self, selector: &RankSelector) -> Result<RankResult, E> {
        let (standing, ranks) = match selector {
            RankSelector::Member { member, around } => {
                let Some(standing) = self.find_standing(member)? else { return Ok(RankResult::default()) };
                let build_ranks =
                    |around: u64| standing.rank.saturating_sub(around).max(1)..standing.rank + around + 1;
                (Some(standing), around.map(u64::from).map(build_ranks))
            }
            &RankSelector::Ranks { start_rank, limit } => {
                (None, Some(start_rank..start_rank.saturating_add(limit.into())))
            }
        };
        let Some(mut ranks) = ranks else { return Ok(RankResult { standing, members: None }) };
        let (root, mut members) = (self.load_root()?, Vec::new());
        self.list_members(ROOT_ROW, &root, 1, &mut ranks, &mut members)?;
        self.verify_members(&members)?;
        let members = members
            .into_iter()
            .map(|(member, Position { score, .. }, rank)| (member, Standing { score, rank }));
        Ok(RankResult { standing, members: Some(members.collect()) })
    }

    /// Requires the row of each member to agree with its leaf, because earlier releases let any mutation change it.
    /// It continues after an error, so that one attempt names all the rows that its caller has to load.
    fn verify_members(&mut self, members: &[ListedMember]) -> Result<(), E> {
        let mut result = Ok(());
        for (member, position, _) in members {
            let require_match =
                |stored| if stored == Some(*position) { Ok(()) } else { Err(DamagedSet.into()) };
            result = result.and(self.get_position(member).and_then(require_match));
        }
        result
    }

    fn find_standing(&mut self, member: &Member) -> Result<Option<Standing>, E> {
        let Some(position) = self.get_position(member)? else { return Ok(None) };
        let (mut row, mut node, mut rank) = (ROOT_ROW, self.load_root()?, 1);
        for height in (0..get_height(&node)).rev() {
            let branch = Branch::new(&node)?;
            let index = branch.find_child(position);
            rank += find_count(&self.load_counts(row, &node)?, index)?.earlier_count;
            row = branch.get_child_row(index);
            node = require_height(self.load_row(row)?, height)?;
        }
        rank += find_member(&node, position, member.as_key())?.0;
        Ok(Some(Standing { score: position.score, rank }))
    }

    /// Moves the start of `ranks` to `members`, as far as it lies under `node`, whose first member has `first_rank`.
    /// It continues after the error of a child, so that one attempt names all the children that its caller has to load.
    fn list_members(
        &mut self,
        row: u64,
        node: &Bytes,
        mut first_rank: u64,
        ranks: &mut Range<u64>,
        members: &mut Vec<ListedMember>,
    ) -> Result<(), E> {
        let Some(child_height) = get_height(node).checked_sub(1) else {
            for (rank, entry) in (first_rank..ranks.end).zip(iter_entries(node)) {
                let entry = entry?;
                if rank == ranks.start {
                    let member =
                        Member::try_from(Key(node.slice_ref(entry.member))).map_err(|_| DamagedSet)?;
                    members.push((member, entry.position, rank));
                    ranks.start += 1;
                }
            }
            return Ok(());
        };
        let (branch, counts) = (Branch::new(node)?, self.load_counts(row, node)?);
        let (mut counts, mut result) = (iter_counts(&counts), Ok(()));
        for index in 0..branch.0.len() {
            if ranks.is_empty() {
                break;
            }
            let end_rank = first_rank + counts.next().ok_or(DamagedSet)?.0;
            if ranks.start < end_rank {
                let (child_row, next_rank) = (branch.get_child_row(index), end_rank.min(ranks.end));
                result = result.and(self.load_row(child_row).and_then(|child| {
                    self.list_members(
                        child_row,
                        &require_height(child, child_height)?,
                        first_rank,
                        ranks,
                        members,
                    )?;
                    if ranks.start == next_rank { Ok(()) } else { Err(DamagedSet.into()) }
                }));
                ranks.start = ranks.start.max(next_rank);
            }
            first_rank = end_rank;
        }
        result
    }
}
