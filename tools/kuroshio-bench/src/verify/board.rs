//! The model of a database's ranked set: sorted blocks, so that a rank among millions of members takes microseconds.

use std::cmp::Reverse;

use foldhash::HashMap;
use kuroshio_proto::{Member, RankResult, Standing};

const MAX_BLOCK_LENGTH: usize = 4096;

/// The sort key of a member: its score, then the sequence number and the mutation index that set it.
pub type Position = (Reverse<i64>, u32, u16);

#[derive(Default)]
pub struct Board {
    positions: HashMap<u32, Position>,
    /// The positions and members in order. No block is empty.
    blocks: Vec<Vec<(Position, u32)>>,
}

impl Board {
    pub fn get_score(&self, member: u32) -> Option<i64> {
        self.positions.get(&member).map(|(Reverse(score), ..)| *score)
    }

    /// Adds, moves or removes `member`, and returns its previous position.
    pub fn replace_position(&mut self, member: u32, position: Option<Position>) -> Option<Position> {
        let previous = self.positions.remove(&member);
        if let Some((block_index, index)) = previous.map(|previous| self.search_position(previous)) {
            self.blocks[block_index].remove(index);
            if self.blocks[block_index].is_empty() {
                self.blocks.remove(block_index);
            }
        }
        let Some(position) = position else { return previous };
        self.positions.insert(member, position);
        let (block_index, index) = self.search_position(position);
        self.blocks.resize_with(self.blocks.len().max(1), Vec::new);
        let block = &mut self.blocks[block_index];
        block.insert(index, (position, member));
        if block.len() > MAX_BLOCK_LENGTH {
            let upper_half = block.split_off(MAX_BLOCK_LENGTH / 2);
            self.blocks.insert(block_index + 1, upper_half);
        }
        previous
    }

    /// Returns the index of the block of `position`, and its index in that block.
    fn search_position(&self, position: Position) -> (usize, usize) {
        let block_index = self.blocks.partition_point(|block| block[0].0 <= position).saturating_sub(1);
        let block = self.blocks.get(block_index);
        (block_index, block.map_or(0, |block| block.partition_point(|(other, _)| *other < position)))
    }

    pub fn read_member(&self, member: u32, around: Option<u32>) -> RankResult {
        let Some(&position) = self.positions.get(&member) else { return RankResult::default() };
        let (block_index, index) = self.search_position(position);
        let index = self.blocks[..block_index].iter().map(Vec::len).sum::<usize>() + index;
        let members = around.map(|around| {
            self.list_members(index.saturating_sub(around as usize), index + around as usize + 1)
        });
        RankResult { standing: Some(Standing { score: position.0.0, rank: index as u64 + 1 }), members }
    }

    /// Lists the members whose rank is above `start_index` and at most `end_index`.
    pub fn list_members(&self, start_index: usize, end_index: usize) -> Vec<(Member, Standing)> {
        let members =
            self.blocks.iter().flatten().skip(start_index).zip(start_index as u64 + 1..=end_index as u64);
        members
            .map(|(&((Reverse(score), ..), member), rank)| (Member::new(member), Standing { score, rank }))
            .collect()
    }
}
