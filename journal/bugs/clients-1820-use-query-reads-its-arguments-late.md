# clients-1820: `useQuery` subscribes with what its arguments hold later

**Status:** fixed

## How it showed

An independent tester found it on real processes. One component passed a vector that an effect then moved in place from (10, 10) to (150, 150). Another component, whose arguments were the constant (10, 10), was shown the rows around (150, 150).

## Cause

The key under which components share a subscription was computed at the render. The arguments were kept by reference, and packed a microtask after the effect, and again at each retry.

## Fix

`useQuery` copies its arguments at the render, and both the key and the subscription come from that copy. The tester's case now shows the right rows. A class's getter that returns an object was still not followed.

## Test

"`useQuery` subscribes with what its arguments held at the render" in `clients/typescript/test/truth.test.ts` fails without the fix.

## Cost

Each render copies the arguments once.

## Review

An independent tester ran the script that first showed the bug, and it holds. The tester found that a getter which returns an object or a list was still read late, and left out of the key. That is [clients-2040](clients-2040-use-query-ignores-getters-of-objects.md), which is fixed.
