groups:
  - {name: isp, count: 20000, users: 3000, software: powerdns}
  - {name: satellite, count: 2000, users: 3000, software: dnsmasq, loss: 55%}
