// The lab preloads this library into each resolver, to give it a clock that
// moves only when the lab moves it.
//
// The clock is a page shared with the lab. A wait with a timeout becomes a wait
// without one plus an alarm, and a thread of ours rings the alarms that are due
// whenever the lab moves the clock. No real time passes for the resolver, so a
// busy machine cannot make it time out.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <unistd.h>

#define SECOND 1000000000LL
#define MILLISECOND 1000000LL
#define NEVER INT64_MAX
#define MAX_ALARMS 128
#define CLOSED_PORT 9

// page matches clockPage in clock_linux.go. Times are nanoseconds.
struct page {
	_Atomic int64_t uptime;
	_Atomic int64_t boot;
	_Atomic int64_t next_alarm;
	_Atomic uint32_t moves;
	_Atomic uint32_t refuse_tcp;
	_Atomic uint32_t slow_disk;
};

// Some allocators read the clock before any constructor has run.
static struct page *page(void) {
	static struct page *mapped;
	if (!mapped) {
		int fd = syscall(SYS_openat, AT_FDCWD, getenv("ROLLCALL_CLOCK"), O_RDWR);
		mapped = mmap(NULL, sizeof *mapped, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
		if (mapped == MAP_FAILED) abort();
		close(fd);
	}
	return mapped;
}

// Each reading takes a nanosecond: BIND spins if two readings can be equal.
static int64_t uptime(void) { return page()->uptime++; }
static int64_t date(void) { return page()->boot + uptime(); }

static int64_t nanoseconds(const struct timespec *t) {
	return t->tv_sec >= NEVER / SECOND ? NEVER : t->tv_sec * SECOND + t->tv_nsec;
}

// A deadline is by whichever clock it is nearer to.
static int64_t as_uptime(const struct timespec *deadline) {
	int64_t t = nanoseconds(deadline);
	return t != NEVER && llabs(t - date()) < llabs(t - uptime()) ? t - page()->boot : t;
}

int clock_gettime(clockid_t id, struct timespec *out) {
	int64_t t = id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE ? date() : uptime();
	*out = (struct timespec){t / SECOND, t % SECOND};
	return 0;
}

int gettimeofday(struct timeval *out, void *zone) {
	page()->uptime += 1000; // Unbound does not count a reply that took less than a microsecond.
	int64_t t = date();
	*out = (struct timeval){t / SECOND, t % SECOND / 1000};
	return 0;
}

time_t time(time_t *out) {
	time_t t = date() / SECOND;
	if (out) *out = t;
	return t;
}

// An alarm wakes one waiter: through an eventfd, a timerfd or a condition variable.
struct alarm {
	enum { FREE, EVENT, TIMER, CONDITION } kind;
	int64_t due;
	int fd;
	pthread_cond_t *condition;
	pthread_mutex_t *mutex;
};

static struct alarm alarms[MAX_ALARMS];
static pthread_mutex_t alarms_lock = PTHREAD_MUTEX_INITIALIZER;

static int same_waiter(const struct alarm *a, const struct alarm *b) {
	return a->kind == b->kind && a->fd == b->fd;
}

static void publish_next_alarm(void) {
	int64_t next = NEVER;
	for (int i = 0; i < MAX_ALARMS && alarms[i].kind != FREE; i++)
		if (alarms[i].due < next) next = alarms[i].due;
	page()->next_alarm = next;
}

// set_alarm replaces the waiter's alarm. One that is due NEVER is off.
static void set_alarm(struct alarm a) {
	pthread_mutex_lock(&alarms_lock);
	int i = 0;
	while (alarms[i].kind != FREE && !same_waiter(&alarms[i], &a))
		if (++i == MAX_ALARMS) abort();
	alarms[i] = a;
	publish_next_alarm();
	pthread_mutex_unlock(&alarms_lock);
}

static void ring(struct alarm a) {
	if (a.kind == EVENT) {
		eventfd_write(a.fd, 1);
	} else if (a.kind == TIMER) {
		struct itimerspec long_ago = {.it_value = {0, 1}};
		syscall(SYS_timerfd_settime, a.fd, TFD_TIMER_ABSTIME, &long_ago, NULL);
	} else {
		pthread_mutex_lock(a.mutex);
		pthread_cond_broadcast(a.condition);
		pthread_mutex_unlock(a.mutex);
	}
}

// take_due switches off one alarm that is due, and returns it.
static struct alarm take_due(void) {
	struct alarm due = {FREE};
	pthread_mutex_lock(&alarms_lock);
	for (int i = 0; i < MAX_ALARMS && alarms[i].kind != FREE && due.kind == FREE; i++) {
		if (alarms[i].due <= page()->uptime) {
			due = alarms[i];
			alarms[i].due = NEVER;
			publish_next_alarm();
		}
	}
	pthread_mutex_unlock(&alarms_lock);
	return due;
}

static void *ring_alarms(void *unused) {
	for (;;) {
		uint32_t moves = page()->moves;
		for (struct alarm a = take_due(); a.kind != FREE; a = take_due()) ring(a);
		syscall(SYS_futex, &page()->moves, FUTEX_WAIT, moves, NULL);
	}
	return NULL;
}

__attribute__((constructor)) static void start_ringing(void) {
	sigset_t all, old;
	pthread_t thread;
	page(); // Not from the thread, because dnsmasq closes every open file as it starts.
	sigfillset(&all);
	pthread_sigmask(SIG_SETMASK, &all, &old);
	if (pthread_create(&thread, NULL, ring_alarms, NULL)) abort();
	pthread_sigmask(SIG_SETMASK, &old, NULL);
}

int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
	int64_t due = as_uptime(deadline);
	set_alarm((struct alarm){CONDITION, due, gettid(), condition, mutex});
	if (uptime() < due) pthread_cond_wait(condition, mutex);
	set_alarm((struct alarm){CONDITION, NEVER, gettid()});
	return uptime() < due ? 0 : ETIMEDOUT;
}

int timerfd_settime(int fd, int flags, const struct itimerspec *value, struct itimerspec *old) {
	struct alarm a = {TIMER, NEVER, fd};
	if (nanoseconds(&value->it_value))
		a.due = flags & TFD_TIMER_ABSTIME ? as_uptime(&value->it_value) : uptime() + nanoseconds(&value->it_value);
	int result = syscall(SYS_timerfd_settime, fd, 0, &(struct itimerspec){0}, old);
	set_alarm(a);
	if (a.due <= uptime()) ring(a);
	return result;
}

static int real_poll(struct pollfd *fds, nfds_t n, int block) {
	return syscall(SYS_ppoll, fds, n, block ? NULL : &(struct timespec){0}, NULL, 0);
}

int poll(struct pollfd *fds, nfds_t n, int timeout) {
	static __thread int bell;
	if (timeout <= 0) return real_poll(fds, n, timeout < 0);
	if (!bell) bell = eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC);

	struct pollfd all[n + 1];
	memcpy(all, fds, n * sizeof *fds);
	all[n] = (struct pollfd){bell, POLLIN};
	int64_t due = uptime() + timeout * MILLISECOND;
	set_alarm((struct alarm){EVENT, due, bell});
	int ready;
	do {
		ready = real_poll(all, n + 1, uptime() < due);
		if (ready > 0 && all[n].revents) {
			eventfd_read(bell, &(eventfd_t){0});
			ready--;
		}
	} while (ready == 0 && uptime() < due);
	memcpy(fds, all, n * sizeof *fds);
	return ready;
}

int epoll_pwait(int fd, struct epoll_event *events, int max, int timeout, const sigset_t *mask) {
	for (;;) {
		int ready = syscall(SYS_epoll_pwait, fd, events, max, timeout < 0 ? -1 : 0, mask, _NSIG / 8);
		if (ready != 0 || timeout == 0) return ready;
		ready = poll(&(struct pollfd){fd, POLLIN}, 1, timeout);
		if (ready <= 0) return ready;
	}
}

int epoll_wait(int fd, struct epoll_event *events, int max, int timeout) {
	return epoll_pwait(fd, events, max, timeout, NULL);
}

// The kernel stamps packets with the real time, so PowerDNS would drop every query as too old.
int setsockopt(int fd, int level, int name, const void *value, socklen_t size) {
	if (level == SOL_SOCKET && name == SO_TIMESTAMP) return 0;
	return syscall(SYS_setsockopt, fd, level, name, value, size);
}

// A resolver without TCP connects to a closed port, and meets a real refusal.
int connect(int fd, const struct sockaddr *address, socklen_t size) {
	int type = 0;
	getsockopt(fd, SOL_SOCKET, SO_TYPE, &type, &(socklen_t){sizeof type});
	if (!page()->refuse_tcp || type != SOCK_STREAM || address->sa_family != AF_INET)
		return syscall(SYS_connect, fd, address, size);
	struct sockaddr_in closed = *(const struct sockaddr_in *)address;
	closed.sin_port = htons(CLOSED_PORT);
	return syscall(SYS_connect, fd, &closed, sizeof closed);
}

// On a slow disk, a file is replaced only once the clock has moved.
int rename(const char *from, const char *to) {
	if (page()->slow_disk) poll(&(struct pollfd){-1}, 1, 20);
	return syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
}

// systemd-resolved sends nothing while loopback is the only link, so we describe it as an ordinary one.
ssize_t recvmsg(int fd, struct msghdr *message, int flags) {
	ssize_t size = syscall(SYS_recvmsg, fd, message, flags);
	struct sockaddr *sender = message->msg_name;
	if (size <= 0 || flags & MSG_PEEK || !sender || sender->sa_family != AF_NETLINK) return size;
	int left = size;
	for (struct nlmsghdr *part = message->msg_iov->iov_base; NLMSG_OK(part, left); part = NLMSG_NEXT(part, left)) {
		if (part->nlmsg_type == RTM_NEWLINK) ((struct ifinfomsg *)NLMSG_DATA(part))->ifi_flags &= ~IFF_LOOPBACK;
		if (part->nlmsg_type == RTM_NEWADDR) ((struct ifaddrmsg *)NLMSG_DATA(part))->ifa_scope = RT_SCOPE_UNIVERSE;
	}
	return size;
}
