//! A queue that can be indexed, and grows without ever moving what it holds.
//!
//! A busy zone's history has millions of events. A `VecDeque` that doubles at that size stops the gateway
//! for most of a second, and every gateway that mirrors the zone at the same moment.

use std::collections::VecDeque;
use std::ops::{Index, Range};

pub struct Reel<T, const CHUNK: usize = 256> {
    /// They are full.
    chunks: VecDeque<Vec<T>>,
    /// The last chunk. Nearly all reads are of that, and need not go by way of the others.
    tail: Vec<T>,
    /// How many items at the start of the first chunk no longer count.
    skipped: usize,
    len: usize,
}

impl<T, const CHUNK: usize> Reel<T, CHUNK> {
    pub fn new() -> Self {
        Self { chunks: VecDeque::new(), tail: Vec::new(), skipped: 0, len: 0 }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn push_back(&mut self, item: T) {
        if self.tail.len() == CHUNK {
            self.chunks.push_back(std::mem::replace(&mut self.tail, Vec::with_capacity(CHUNK)));
        } else if self.tail.capacity() == 0 {
            // The first starts small, since most zones are quiet.
            self.tail.reserve_exact(1);
        }
        self.tail.push(item);
        self.len += 1;
    }

    #[inline]
    pub fn back_mut(&mut self) -> Option<&mut T> {
        self.tail.last_mut().filter(|_| self.len > 0)
    }

    pub fn drop_front(&mut self, count: usize) {
        self.take_front(count).for_each(drop);
    }

    /// Like `drop_front`, but it returns the chunks that are no longer needed.
    pub fn take_front(&mut self, count: usize) -> impl Iterator<Item = Vec<T>> {
        self.len = self.len.checked_sub(count).expect("only what is there is dropped");
        let end = self.skipped + count;
        self.skipped = end % CHUNK;
        if end / CHUNK > self.chunks.len() {
            self.chunks.push_back(std::mem::take(&mut self.tail));
        }
        self.chunks.drain(..end / CHUNK)
    }

    /// The items in a range, as the slices in which they lie.
    #[inline]
    pub fn runs(&self, range: Range<usize>) -> impl Iterator<Item = &[T]> {
        let (start, end) = (self.skipped + range.start, self.skipped + range.end);
        let chunks = if start < end { start / CHUNK..end.div_ceil(CHUNK) } else { 0..0 };
        chunks.map(move |at| &self.chunk(at)[start.saturating_sub(at * CHUNK)..(end - at * CHUNK).min(CHUNK)])
    }

    #[inline(always)]
    fn chunk(&self, number: usize) -> &[T] {
        self.chunks.get(number).unwrap_or(&self.tail)
    }

    /// How many items `holds` for, which must be a prefix.
    pub fn partition_point(&self, holds: impl Fn(&T) -> bool) -> usize {
        self.search(0..self.len, holds)
    }

    /// The same, but at least `low`. It is the quicker the nearer that point is to the back.
    #[inline]
    pub fn partition_point_near_back(&self, low: usize, holds: impl Fn(&T) -> bool) -> usize {
        let (mut high, mut stride) = (self.len, 1);
        while low + stride <= high {
            if holds(&self[high - stride]) {
                return self.search(high - stride + 1..high, holds);
            }
            (high, stride) = (high - stride, if high + 2 < self.len { 2 * stride } else { 1 });
        }
        self.search(low..high, holds)
    }

    #[inline]
    fn search(
        &self,
        Range { start: mut low, end: mut high }: Range<usize>,
        holds: impl Fn(&T) -> bool,
    ) -> usize {
        while low < high {
            let middle = low.midpoint(high);
            if holds(&self[middle]) { low = middle + 1 } else { high = middle }
        }
        low
    }
}

impl<T, const CHUNK: usize> Index<usize> for Reel<T, CHUNK> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        let at = self.skipped + index;
        &self.chunk(at / CHUNK)[at % CHUNK]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNK: usize = 256;

    #[test]
    fn it_agrees_with_a_plain_queue_across_the_edges_of_chunks() {
        let (mut reel, mut plain, mut numbers) = (Reel::<_, CHUNK>::new(), VecDeque::new(), 0..);
        for (pushed, dropped) in [(3, 3), (CHUNK - 3, CHUNK - 3), (CHUNK + 1, 1), (3 * CHUNK, 2 * CHUNK + 7)]
        {
            for number in numbers.by_ref().take(pushed) {
                reel.push_back(number);
                plain.push_back(number);
            }
            reel.drop_front(dropped);
            plain.drain(..dropped);
            assert_eq!(reel.back_mut(), plain.back_mut());
            assert!((0..reel.len()).map(|at| &reel[at]).eq(&plain));
            assert!(reel.runs(0..reel.len()).flatten().eq(&plain));
            assert_eq!(reel.partition_point(|it| *it < 1000), plain.partition_point(|it| *it < 1000));
            for (low, limit) in
                (0..plain.len()).step_by(37).flat_map(|low| (500..1300).map(move |it| (low, it)))
            {
                let expected = plain.partition_point(|it| *it < limit).max(low);
                assert_eq!(reel.partition_point_near_back(low, |it| *it < limit), expected);
            }
        }
    }
}
