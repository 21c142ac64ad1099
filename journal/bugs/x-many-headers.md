# x-many-headers: A request with over 64 headers is refused

**Status:** fixed
**Class:** other broken promise

## How it showed

An independent tester of reports and operations (a model) sent 70 headers, as a chain of proxies can, and got 400 with "this is not an HTTP request".

## Cause

The parser had room for 64.

## Fix

It has room for 256. The limit of 32 KiB on a request's head is unchanged.

## Cost

None that was measured.

## Test

`a_head_has_room_for_the_headers_of_several_proxies` in `crates/server/src/sockets/request.rs`, which was not run without the fix.
