//! The members of an array or object. An insertion or removal moves those of one block, not all later ones.

/// The length of a block after parsing. A bundle adds at most `MAX_PATCH_OPERATION_COUNT` members to it.
const BLOCK_LENGTH: usize = 1024;

#[derive(Clone)]
pub(super) struct Members<T> {
    /// Most containers have no other block, and need only this allocation.
    last_block: Vec<T>,
    earlier_blocks: Vec<Vec<T>>,
    count: usize,
}

impl<T> Members<T> {
    pub fn with_capacity(capacity: usize) -> Self {
        Self { last_block: Vec::with_capacity(capacity), earlier_blocks: Vec::new(), count: 0 }
    }

    pub fn iter_members(&self) -> impl Iterator<Item = &T> {
        self.earlier_blocks.iter().flatten().chain(&self.last_block)
    }

    pub fn push_member(&mut self, member: T) {
        if self.last_block.len() >= BLOCK_LENGTH {
            self.earlier_blocks
                .push(std::mem::replace(&mut self.last_block, Vec::with_capacity(BLOCK_LENGTH)));
        }
        self.last_block.push(member);
        self.count += 1;
    }

    pub fn get_member(&mut self, index: usize) -> Option<&mut T> {
        let (block, offset) = self.find_block(index);
        block.get_mut(offset)
    }

    /// Returns `None` if `index` is beyond the end.
    pub fn insert_member(&mut self, index: usize, member: T) -> Option<()> {
        (index <= self.count).then(|| {
            self.count += 1;
            let (block, offset) = self.find_block(index);
            block.insert(offset, member);
        })
    }

    pub fn remove_member(&mut self, index: usize) -> Option<T> {
        (index < self.count).then(|| {
            self.count -= 1;
            let (block, offset) = self.find_block(index);
            block.remove(offset)
        })
    }

    /// Like `slice::binary_search_by`.
    pub fn search_member(&self, compare: impl Fn(&T) -> std::cmp::Ordering) -> Result<usize, usize> {
        let is_earlier = |block: &&Vec<T>| block.last().is_none_or(|member| compare(member).is_lt());
        let mut blocks = self.earlier_blocks.iter().peekable();
        let start: usize = std::iter::from_fn(|| blocks.next_if(is_earlier)).map(Vec::len).sum();
        let result = blocks.next().unwrap_or(&self.last_block).binary_search_by(&compare);
        result.map(|offset| start + offset).map_err(|offset| start + offset)
    }

    /// Returns the block of `index`, and the offset in it.
    fn find_block(&mut self, mut index: usize) -> (&mut Vec<T>, usize) {
        for block in &mut self.earlier_blocks {
            if index < block.len() {
                return (block, index);
            }
            index -= block.len();
        }
        (&mut self.last_block, index)
    }
}
