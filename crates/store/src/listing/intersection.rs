//! The sequences that several indexes have in common, by a leapfrog join.

use std::io;

/// After this many steps without a result, the first source's position is yielded as a candidate.
/// So the caller's bound on candidates also bounds the steps.
const MAX_STEP_COUNT: usize = 1024;

/// In descending order.
pub(super) type Sequences<'a> = Box<dyn Iterator<Item = io::Result<u64>> + 'a>;

/// An index that is opened when it is first needed, and again to skip many entries.
pub(super) struct Source<'a> {
    /// Returns the sequences below its argument.
    open: Box<dyn Fn(u64) -> io::Result<Sequences<'a>> + 'a>,
    /// The cost of `open`, in steps of its result.
    open_step_count: usize,
    /// The last sequence that was read, and the rest.
    position: Option<(u64, Sequences<'a>)>,
}

pub(super) struct Intersection<'a> {
    sources: Vec<Source<'a>>,
    end: u64,
}

impl<'a> Source<'a> {
    pub fn new(
        open_step_count: usize,
        open: impl Fn(u64) -> io::Result<Sequences<'a>> + 'a,
    ) -> Self {
        Self {
            open: Box::new(open),
            open_step_count,
            position: None,
        }
    }

    /// `end` must not increase between calls.
    fn find_last_below(&mut self, end: u64, step_count: &mut usize) -> io::Result<Option<u64>> {
        if let Some((head, rest)) = &mut self.position {
            for _ in 0..self.open_step_count {
                *step_count += 1;
                if *head < end {
                    break;
                }
                match rest.next().transpose()? {
                    Some(sequence) => *head = sequence,
                    None => return Ok(None),
                }
            }
            if *head < end {
                return Ok(Some(*head));
            }
        }
        let mut sequences = (self.open)(end)?;
        let head = sequences.next().transpose()?;
        self.position = head.map(|head| (head, sequences));
        Ok(head)
    }
}

impl<'a> Intersection<'a> {
    /// Yields sequences below `end`. `sources` must not be empty.
    pub fn new(sources: Vec<Source<'a>>, end: u64) -> Self {
        Self { sources, end }
    }

    pub fn add_source(&mut self, source: Source<'a>) {
        self.sources.push(source);
    }

    /// Yields each common sequence in descending order, and a few others of the first source.
    pub fn find_next(&mut self) -> io::Result<Option<u64>> {
        let (first, others) = (self.sources.split_first_mut()).expect("there is a source");
        let mut step_count = 0;
        'candidates: while let Some(candidate) = first.find_last_below(self.end, &mut step_count)? {
            if step_count < MAX_STEP_COUNT {
                for source in others.iter_mut() {
                    match source.find_last_below(candidate + 1, &mut step_count)? {
                        None => return Ok(None),
                        Some(sequence) if sequence == candidate => {}
                        Some(sequence) => {
                            self.end = sequence + 1;
                            continue 'candidates;
                        }
                    }
                }
            }
            self.end = candidate;
            return Ok(Some(candidate));
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Yields the multiples of `stride` plus `offset`, and counts them.
    fn create_source(stride: u64, offset: u64, read_count: &Cell<u64>) -> Source<'_> {
        Source::new(8, move |end| {
            let indexes = (0..end.saturating_sub(offset).div_ceil(stride)).rev();
            Ok(Box::new(indexes.map(move |index| {
                read_count.set(read_count.get() + 1);
                Ok(index * stride + offset)
            })))
        })
    }

    fn list_common(progressions: &[(u64, u64)], end: u64) -> (Vec<u64>, u64) {
        let read_count = Cell::new(0);
        let sources = (progressions.iter())
            .map(|(stride, offset)| create_source(*stride, *offset, &read_count));
        let mut intersection = Intersection::new(sources.collect(), end);
        let sequences = std::iter::from_fn(|| intersection.find_next().unwrap()).collect();
        (sequences, read_count.get())
    }

    #[test]
    fn common_sequences_are_found_without_reading_a_long_source() {
        assert_eq!(list_common(&[(2, 0), (3, 0), (5, 0)], 90).0, [60, 30, 0]);
        for progressions in [[(1, 0), (1 << 40, 7)], [(1 << 40, 7), (1, 0)]] {
            let (sequences, read_count) = list_common(&progressions, 1 << 41);
            assert_eq!(sequences, [(1 << 40) + 7, 7]);
            assert!(read_count < 100, "{read_count}");
        }
    }

    #[test]
    fn disjoint_sources_yield_candidates_of_the_first_at_bounded_intervals() {
        let (sequences, read_count) = list_common(&[(2, 0), (2, 1)], 100_000);
        assert!(sequences.iter().all(|sequence| sequence % 2 == 0));
        assert!(sequences.len() as u64 >= read_count / MAX_STEP_COUNT as u64);
        assert!(sequences.len() < 1000, "{}", sequences.len());
    }
}
