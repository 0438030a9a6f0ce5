groups: [{name: bystander, count: 24000}]
